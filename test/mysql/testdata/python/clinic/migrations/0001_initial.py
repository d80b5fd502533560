from django.db import migrations, models


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel("Patient", [
            ("id", models.AutoField(primary_key=True, auto_created=True, serialize=False, verbose_name="ID")),
            ("name", models.CharField(max_length=20)),
            ("obsolete", models.IntegerField(null=True, db_index=True)),
        ]),
        migrations.CreateModel("Visit", [
            ("id", models.AutoField(primary_key=True, auto_created=True, serialize=False, verbose_name="ID")),
            ("patient", models.ForeignKey("Patient", on_delete=models.CASCADE, related_name="visits")),
            ("began_at", models.DateTimeField()),
            ("fee", models.DecimalField(max_digits=8, decimal_places=2, null=True)),
        ]),
        # Django adds the foreign key only after the last operation.
        migrations.RunSQL([
            "INSERT INTO clinic_patient (name) VALUES ('Zoë 😀')",
            "INSERT INTO clinic_visit (patient_id, began_at) VALUES (LAST_INSERT_ID(), '2024-02-29 09:00:00')",
        ], ["DELETE FROM clinic_visit", "DELETE FROM clinic_patient"]),
    ]
